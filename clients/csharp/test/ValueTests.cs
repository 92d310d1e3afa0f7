using System.Text;
using Tern.Json;

namespace Tern.Tests;

/// <summary>Values that C# or this build of the game cannot hold.</summary>
internal static class ValueTests
{
    public static async Task AValueThatJsonWouldChangeIsNotSent()
    {
        using var script = new Script();

        await Fails<InvalidCallException>(MirrorRef.Of(script.Client, "m").Quotients(double.NaN), "finite");
        await Fails<InvalidCallException>(script.Single.Append("\ud83d"), "surrogate");
    }

    public static void ACallSendsItsArgumentsAsTheyWereWhenItWasMade()
    {
        using var script = new Script();
        var gem = new Gem { Gem_ = 1 };

        _ = MirrorRef.Of(script.Client, "m").GetType_(gem);
        gem.Gem_ = 2;

        Same(script.Asked().Requests[0]["args"]![0]!["gem"], 1);
    }

    public static async Task WhatALaterBuildHasAddedDoesNotBreakTheGame()
    {
        using var script = new Script();
        MirrorRef mirror = MirrorRef.Of(script.Client, "m");
        Task<Loot> call = mirror.GetType_(new Gem());

        script.Asked().Answer("""
            "status":"confirmed","news":{"a":[true,"]"]},"result":{"$type":"Sack","all":[
              {"$type":"Pet","tricks":[{},[]]}, {"$type":"Gem","shine":-1e3,"suit":"WANDS","gem":2}]}
            """);

        List<Loot> all = ((Sack)await call).All;
        Same((((UnknownLoot)all[0]).Name, ((Gem)all[1]).Gem_), ("Pet", 2));
        _ = mirror.GetType_(all[1]);
        Same(script.Asked(2).Requests[1]["args"]![0]!["suit"], "WANDS");
    }

    public static async Task AFieldThatALaterBuildHasRenamedIsNotTakenForZero()
    {
        using var script = new Script();
        Task<Loot> call = MirrorRef.Of(script.Client, "m").GetType_(new Gem());

        script.Asked().Answer(""" "status":"confirmed","result":{"$type":"Gem","suit":"WANDS","jewel":2} """);

        await Fails<UnreadableResultException>(call, "Gem.gem is missing");
    }

    public static async Task AResultThatIsNoLongerKeptIsNotTakenForZero()
    {
        using var script = new Script();
        Task appended = script.Single.Append("a");

        script.Asked().Answer(""" "status":"confirmed","result":null,"version":1 """);

        await Fails<UnreadableResultException>(appended);
    }

    public static async Task ADecimalIsNeverRoundedAndATimeOnlyToATick()
    {
        Same(Read(Codecs.OfDecimal, "1E+3"), 1000);
        await Fails<FormatException>(Task.Run(() => Read(Codecs.OfDecimal, "0." + new string('3', 34))));
        Same(Read(Codecs.OfDateTimeOffset, "1970-01-01T00:00:00.999999999Z"), DateTimeOffset.UnixEpoch.AddTicks(9_999_999));
        Same(Read(Codecs.OfTimeSpan, "PT-1M-0.000000199S").Ticks, -600_000_001);
    }

    public static async Task AFloatThatALaterBuildHasWidenedIsNotRounded()
    {
        foreach (string wide in new[] { "1.677721725E7", "1.6777217E7", "1.0E300", "1.0E-50", "0.3333333333333333" })
        {
            await Fails<FormatException>(Task.Run(() => Read(Codecs.OfFloat, wide)));
        }
        string[] narrow = ["0.1", "0.33333334", "1.2621775E-29", "1.4E-45", "3.4028235E38", "NaN", "-Infinity"];
        float[] values = [0.1f, 1f / 3, 1.2621775E-29f, float.Epsilon, float.MaxValue, float.NaN, float.NegativeInfinity];
        Same(narrow.Select(it => Read(Codecs.OfFloat, it)).ToArray(), values);
    }

    public static void AResultWithMillionsOfEscapesArrives() =>
        Holds(Read(Codecs.OfString, new string('\\', 6_000_000)) == new string('\\', 3_000_000), "it changed");

    private static T Read<T>(Codec<T> codec, string text) => codec.Read(new JsonReader(Encoding.UTF8.GetBytes($"\"{text}\"")));
}
