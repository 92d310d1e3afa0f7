using static Tern.Tests.Script;

namespace Tern.Tests;

/// <summary>Keys, their dates, and doubt.</summary>
internal static class RepeatTests
{
    public static async Task AVerdictIsAwaitedBeyondTheTimeoutAndIsNeverRefused()
    {
        using var script = new Script(it => it.Timeout = TimeSpan.FromMilliseconds(10)) { Online = false };
        (Task<long> awaited, Task abandoned) = (script.Client.Verdict("a"), script.Client.Verdict("b"));
        script.RunFor(60_000);
        script.Online = true;

        script.Asked(2).Answer(Confirmed, 0);
        script.Client.Dispose();

        Same(await awaited, 1);
        await Fails<InDoubtException>(abandoned);
    }

    public static async Task AKeyThatIsInDoubtStaysSoWhenItsRepeatReachesNoNode()
    {
        using var script = new Script();
        Task first = script.Single.Append("a");
        script.Asked();
        script.Client.Dispose();

        string? key = (await Fails<InDoubtException>(first)).IdempotencyKey;

        await Fails<InDoubtException>(script.Single.WithIdempotencyKey(key).Append("a"));
        await Fails<InDoubtException>(script.Single.WithIdempotencyKey("sent by another").Append("a"));
        await Fails<RefusedException>(script.Single.Append("a"));
    }

    public static async Task AReceiptThatHasExpiredLeavesItsUpdateInDoubt()
    {
        using var script = new Script();
        Task verdict = script.Client.Verdict("a");

        script.Asked().Answer(""" "status":"in_doubt","final":true """);
        script.RunFor(1000);

        Same(script.Asked().Requests.Count, 1);
        await Fails<InDoubtException>(verdict);
    }

    public static void ACallWaitsForTheNextNodeOnceThisOneSaysThatItIsStopping()
    {
        using var script = new Script();
        _ = script.Single.Append("open");
        ScriptedSocket stopping = script.Asked();
        stopping.Say("""{"id":-2,"status":"ok","stopping":true}""");

        _ = script.Single.Append("next");
        stopping.Answer(Confirmed, 0);
        stopping.Break();

        Same((stopping.Requests.Count, script.Asked().All("fresh")), (1, new[] { true }));
    }

    public static void AConnectionThatKeepsBreakingTakesUpItsReceiptsNoFasterThanANodeAllows()
    {
        using var script = new Script(it => it.Silence = TimeSpan.FromHours(1));
        _ = Enumerable.Range(0, 1000).Select(it => script.Client.Verdict($"r{it}")).ToList();

        script.Asked(1000).Break();

        Holds(script.Asked().Requests.Count < 50, "it asked after them all at once");
        script.Asked(1000);
    }

    public static async Task AndWhenItsRepeatIsTurnedAwayForItsToken()
    {
        const string Expired = """ "status":"invalid","reason":"the token has expired" """;
        using var script = new Script();
        Task first = script.Single.WithIdempotencyKey("once").Append("a");
        script.Asked().Break();
        script.Asked().Answer(Expired);
        await Fails<InDoubtException>(first);

        Task repeat = script.Single.WithIdempotencyKey("once").Append("a");
        script.Asked(2).Answer(Expired);

        await Fails<InDoubtException>(repeat);
    }

    public static async Task ARepeatThatWasMadeBeforeTheFirstCallEndedSharesItsDoubt()
    {
        using var script = new Script();
        Task first = script.Single.WithIdempotencyKey("clicked twice").Append("a");
        script.Asked().Break();
        Task second = script.Single.WithIdempotencyKey("clicked twice").Append("a");

        script.Client.Dispose();

        await Fails<InDoubtException>(first);
        await Fails<InDoubtException>(second);
    }

    public static async Task ARepeatAfterALongSleepBearsTheDateOfTheCallThatIsInDoubt()
    {
        foreach (string? given in new[] { null, "once" })
        {
            using var script = new Script();
            Task first = script.Single.WithIdempotencyKey(given).Append("a");
            ScriptedSocket lost = script.Asked();
            script.TimeMs += 3_600_000;
            lost.Break();
            script.Asked().Answer(""" "status":"invalid" """);
            string? key = (await Fails<InDoubtException>(first)).IdempotencyKey;

            Task repeat = script.Single.WithIdempotencyKey(key).Append("a");
            script.Asked(2).Answer(Confirmed);
            await repeat;
            _ = script.Single.WithIdempotencyKey(key).Append("a new call");

            Same(script.Asked(3).All("keyDate").Skip(1).Select(it => (long)Math.Round(((long)it! - LongAgoMs) / 60_000.0)), new[] { 0L, 45L });
        }
    }

    public static async Task AVerdictThatCouldNotBeAskedForIsInDoubt()
    {
        using var script = new Script(it => it.Token = () => throw new TimeoutException());
        Task verdict = script.Client.Verdict("a");

        script.RunFor(1000);

        await Fails<InDoubtException>(verdict);
    }

    public static async Task AResultThatIsNoLongerKeptIsNotGivenAsNull()
    {
        using var script = new Script();
        Task entries = script.Single.Entries();

        script.Asked().Answer(""" "status":"confirmed","result":null,"resultDropped":true,"version":1 """);

        await Fails<UnreadableResultException>(entries);
    }

    public static void ARepeatKeepsItsKeyAndItsDateAndIsNotFresh()
    {
        using var script = new Script();
        _ = script.Single.WithIdempotencyKey(null).Append("a");
        ScriptedSocket first = script.Asked();
        script.TimeMs += 600_000;

        first.Break();

        Same((first.All("keyDate"), first.All("fresh")), (new[] { LongAgoMs }, new[] { true }));
        first.Requests[0].AsObject().Remove("fresh");
        Same(script.Asked().Requests, first.Requests);
    }

    public static void ASharedActorsKeyNamesTheNodesPoolAndARepeatKeepsIt()
    {
        using var script = new Script { Pool = "00000000000000aa" };
        _ = (script.Single.Append("a"), script.Multi.Append("b"));
        ScriptedSocket first = script.Asked(2);
        script.Pool = "00000000000000bb";

        first.Break();

        Same(first.All("idempotencyKey").Select(it => string.Join(' ', ((string)it!).Split('.').Skip(4))), new[] { "", $"00000000000000aa {LongAgoMs / 1000}" });
        Same(script.Asked(2).All("idempotencyKey"), first.All("idempotencyKey"));
    }

    public static void AFloorPassesOnlyNumbersWhoseOutcomeIsKnown()
    {
        using var script = new Script(it => it.Timeout = TimeSpan.FromSeconds(1));
        _ = (script.Single.Append("a"), script.Single.Append("b"));
        ScriptedSocket socket = script.Asked(2);
        socket.Answer(Confirmed, 0);
        _ = (script.Single.Append("c"), script.Multi.Append("elsewhere"));
        script.RunFor(1000);
        _ = script.Single.Append("after the doubt");

        List<string[]> keys = socket.All("idempotencyKey").Select(it => ((string)it!).Split('.')).ToList();
        Same(keys.Select(it => $"{it[0]} {it[2]} {it[3]}"), new[] { "tern#4 1 1", "tern#4 2 1", "tern#4 3 2", "tern#4 4 4", "tern#4 5 5" });
        Same(keys.Select(it => it[1] == keys[0][1]), new[] { true, true, true, true, false });
    }

    public static void ANodeOfAnEarlierReleaseIsSentNoNumberAndNoDate()
    {
        using var script = new Script { TimeMs = null, Protocol = null };
        _ = script.Single.Append("a");

        Same(script.Asked().Requests[0]["keyDate"], null);
        Same(((string)script.Asked().Requests[0]["idempotencyKey"]!).Length, 32);
    }

    public static async Task AnUpdateIsNotSentAgainOnceItsOutcomeMayBeForgotten()
    {
        using var script = new Script();
        Task sent = script.Single.Append("sent");
        script.Asked().Break();
        _ = script.Single.Append("unsent");

        script.ClockErrorMs = 22 * 60_000;

        Same(script.Asked().All("args").Single(), new[] { "unsent" });
        await Fails<InDoubtException>(sent);
    }

    public static async Task AKeyThatWasGivenIsDatedAsIfItWereAboutToEndAndIsSentSoonOrNever()
    {
        using var script = new Script();
        Task repeat = script.Single.WithIdempotencyKey("first sent 14 minutes ago").Append("repeat");
        script.ClockErrorMs = 6 * 60_000;
        _ = script.Single.WithIdempotencyKey("given").Append("new");

        Same(script.Asked().All("keyDate"), new[] { LongAgoMs - (15 * 60_000) });
        await Fails<InDoubtException>(repeat);
    }

    public static void AfterItsClockIsSetADeviceAsksTheTimeAndThenSendsInOrder()
    {
        foreach (long stepMs in new[] { 3_600_000, -3_600_000 })
        {
            using var script = new Script();
            _ = script.Multi.Entries();
            ScriptedSocket socket = script.Asked();
            socket.Requests.Clear();
            script.ClockErrorMs = stepMs;
            _ = (script.Multi.Append("a"), script.Multi.Append("b"));
            Same((socket.Pings, socket.Requests.Count), (1, 0));

            socket.TellTime(LongAgoMs);

            Same(socket.All("args").Select(it => it![0]), new[] { "a", "b" });
            Same(socket.All("keyDate"), new[] { LongAgoMs, LongAgoMs });
        }
    }

    public static void ATimeThatWaitedWhileTheDeviceSleptDatesNoCall()
    {
        using var script = new Script();
        script.RunFor(45_000);
        ScriptedSocket socket = script.Sockets.Single();
        script.ClockErrorMs = 3_600_000;

        socket.TellTime(LongAgoMs);
        _ = script.Single.Append("a");
        socket.TellTime(LongAgoMs + 3_500_000);

        Same(socket.All("keyDate"), new[] { LongAgoMs + 3_500_000 });
    }

    public static void ARefusedCallIsDatedAnew()
    {
        using var script = new Script { TimeMs = LongAgoMs + 3_600_000 };
        _ = script.Single.Append("a");
        script.Asked().Answer(""" "status":"refused","reason":"the date is ahead" """);
        script.TimeMs = LongAgoMs;

        script.Asked().Break();

        Holds((long)script.Asked().Requests[0]["keyDate"]! - LongAgoMs < 1000, "it kept its date");
    }
}
