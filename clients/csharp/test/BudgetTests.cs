using static Tern.Tests.Script;

namespace Tern.Tests;

/// <summary>Retries in an overload that lasts.</summary>
internal static class BudgetTests
{
    private const string Overloaded = """ "status":"refused","overloaded":true """;

    public static async Task OneCallIsRetriedForEveryTenThatAreAnswered()
    {
        using Script script = PastItsGrace();
        for (int i = 1; i <= 10; i++)
        {
            _ = script.Single.Append("a");
            script.Asked(i).Answer(Confirmed);
        }

        Task refused = script.Single.Append("b");
        script.Asked(11).Answer(Overloaded);
        script.Asked(12).Answer(Overloaded);
        script.RunFor(1000);

        Same(script.Asked().Requests.Count, 12);
        await Fails<RefusedException>(refused);
    }

    public static async Task AFailoverIsRiddenOutAndADoubtIsSettled()
    {
        using Script script = PastItsGrace();

        Task appended = script.Single.Append("b");
        script.Asked(1).Answer(""" "status":"refused" """);
        script.Asked(2).Answer(""" "status":"in_doubt" """);
        script.Asked(3).Answer(Overloaded);
        script.Asked(4).Answer(Confirmed);

        await appended;
    }

    public static async Task ASecondPauseIsRiddenOutLikeTheFirst()
    {
        using Script script = PastItsGrace();
        script.RunFor(1500);

        Task appended = script.Single.Append("b");
        script.Asked(1).Answer(Overloaded);
        script.Asked(2).Answer(Confirmed);

        await appended;
    }

    /// <summary>A client that was first refused as overloaded, and then served, over two seconds ago.</summary>
    private static Script PastItsGrace()
    {
        var script = new Script(it => it.Silence = TimeSpan.FromHours(1));
        _ = script.Single.Append("a");
        script.Asked().Answer(Overloaded);
        script.Asked(2).Answer(Confirmed);
        script.RunFor(2100);
        script.Asked().Requests.Clear();
        return script;
    }
}
