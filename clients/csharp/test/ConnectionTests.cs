using System.Text;

namespace Tern.Tests;

/// <summary>What a client carries from one socket to the next, and when it gives one up.</summary>
internal static class ConnectionTests
{
    public static async Task ACallThatReachesNoNodeIsRefused()
    {
        using var script = new Script(it => it.Timeout = TimeSpan.FromSeconds(10)) { Online = false };
        Task call = script.Single.Append("a");

        script.RunFor(10_000);

        await Fails<RefusedException>(call, "no node could be reached (it broke)");
    }

    public static void AClientKeepsToTheRegionThatItReachedFirst()
    {
        using var script = new Script(null, "http://west", "http://far-east");
        _ = script.Single.Append("a");

        script.Asked().Break();

        Same(script.Asked().Region, "west");
    }

    public static async Task AClientKeepsToTheSubjectThatItWasFirstTakenFor()
    {
        await KeepsTo("{'sub':'guest'}", "{'sub':'ana'}");
        await KeepsTo("{'sub': 76561198000000001}", "{'sub': 76561198000000002}");
        await KeepsTo("{'iss':'steam','sub':'7'}", "{'iss':'epic','sub':'7'}");

        static async Task KeepsTo(string claims, string later)
        {
            using var script = new Script(it => it.Token = () => TokenWith(claims));
            Task appended = script.Single.Append("a");
            script.Asked().Break();

            claims = later;
            script.RunFor(1000);

            await Fails<InDoubtException>(appended, "another subject");
        }
    }

    public static void ATokenIsRenewedOnItsSocketBeforeItExpires()
    {
        using var script = new Script(it => it.Token = () => TokenWith("{'a':[1],'sub':'ana'}")) { ExpiresInMs = 10_000 };

        Same(script.Asked().All("op"), new[] { "renew" });
        Holds(script.SteadyMs is >= 7000 and <= 9000, $"it came after {script.SteadyMs} ms");
    }

    public static void OnlyANodeThatOwesAnAnswerIsSoonGivenUp()
    {
        using var script = new Script();
        script.RunFor(30_000);
        Same(script.Sockets.Single().Pings, 0);

        _ = script.Single.Entries();
        script.RunFor(5000);

        Same((script.Sockets[0].Pings, script.Sockets[0].Closed), (1, true));
    }

    public static void ANewSocketIsToldTheVersionThatTheLastOneShowed()
    {
        using var script = new Script();

        // Even the first says 0, which a node refuses if the method has become an update.
        Same(LeastOfNextQuery("tentative", 7), 0);
        // Only an actor that was restored answers with less.
        Same(LeastOfNextQuery("confirmed", 3), 7);
        Same(LeastOfNextQuery("confirmed", 3), 3);

        object? LeastOfNextQuery(string status, int version)
        {
            _ = script.Multi.WithView(ActorView.Confirmed).Entries();
            ScriptedSocket socket = script.Asked();
            socket.Answer($""" "status":"{status}","result":[],"version":{version} """);
            socket.Break();
            return socket.Requests[0]["minVersion"];
        }
    }

    public static void ANewSocketIsToldWhatTasksHaveSeenHoweverTheyEnded()
    {
        using var script = new Script();
        EndACall(""" "status":"confirmed","result":[],"version":1,"seen":"a" """);
        EndACall(""" "status":"rejected","reason":"no","seen":"b" """);

        _ = script.Single.Entries();
        Same(script.Asked().Seen, "a,b");

        void EndACall(string members)
        {
            _ = script.Single.Entries().ContinueWith(it => it.Exception, TaskScheduler.Default);
            ScriptedSocket socket = script.Asked();
            socket.Answer(members);
            socket.Break();
        }
    }

    public static void AWatchAsksEachNodeForItsRate()
    {
        using var script = new Script();
        using Watch watch = script.Single.Watching(TimeSpan.FromSeconds(1.5)).Entries(_ => { });
        script.Asked().Break();

        Same(script.Asked().Requests[0]["everyMs"]!.ToString(), "1500");
    }

    public static void AWatchSkipsToTheLatestValueAndResumesFromItsMark()
    {
        using var script = new Script();
        List<long> seen = [];
        using Watch watch = script.Single.Watching().Entries(it => seen.Add(it.Version));
        script.Asked().Answer(Value(1));
        script.Asked().Answer(Value(2));
        script.Asked().Break();
        ScriptedSocket next = script.Asked();

        next.Answer(Value(3));
        watch.Dispose();
        script.RunFor(1);

        Same(seen, new[] { 2 });
        Same((next.All("op"), next.All("after")), (new[] { "watch", "unwatch" }, new[] { "m2", null }));
    }

    public static async Task AWatchSkipsAValueThatItsNodeCouldNotReadAndEndsIfItsListenerThrows()
    {
        using var script = new Script();
        using Watch throwing = script.Single.Watching().Entries(it => Holds(false, $"a bug at {it.Version}"));
        var socket = script.Asked();
        socket.Answer(""" "mark":"m","status":"in_doubt","reason":"cannot read it" """);
        script.RunFor(1);
        Holds(!throwing.Ended.IsCompleted, "it goes on");
        socket.Answer(Value(1));
        script.RunFor(1);

        await Fails<InvalidOperationException>(throwing.Ended, "a bug at 1");
    }

    public static void AValueThatTakesLongerToArriveThanSilenceIsBorneDoesArrive()
    {
        using var script = new Script();
        bool arrived = false;
        using Watch watch = script.Single.Watching().Entries(_ => arrived = true);

        for (int tries = 0; !arrived; tries++)
        {
            Holds(tries < 10, "it never arrived");
            ScriptedSocket socket = script.Asked();
            script.RunFor(12_000);
            socket.Answer(Value(1));
            script.RunFor(1);
        }
    }

    public static void AWatcherGivesUpTheThirdFrozenNodeAsSoonAsTheFirst()
    {
        using var script = new Script();
        using Watch watch = script.Single.Watching().Entries(_ => { });

        for (int freezes = 1; freezes <= 3; freezes++)
        {
            ScriptedSocket socket = script.Asked();
            for (int values = 0, pongs = 0; values < 50; values++)
            {
                socket.Answer(Value(1));
                for (; pongs < socket.Pings; pongs++)
                {
                    socket.TellTime(Script.LongAgoMs + script.SteadyMs);
                }
                script.RunFor(100);
            }
            script.RunFor(5000);

            Holds(socket.Closed, $"it still waits for node {freezes}");
        }
    }

    public static void AWatcherGivesUpAFrozenNodeInSeconds()
    {
        using var script = new Script();
        using Watch watch = script.Single.Watching().Entries(_ => { });
        ScriptedSocket socket = script.Asked();
        socket.Answer(Value(1));

        script.RunFor(5100);

        Holds(socket.Closed, "it still waits for the node");
    }

    public static void ANodeThatSendsHeartbeatsIsNotPingedAndIsGivenUpAsSoonWhenTheyStop()
    {
        using var script = new Script { HeartbeatMs = 3500 };
        using Watch watch = script.Single.Watching().Entries(_ => { });
        ScriptedSocket socket = script.Asked();

        for (int beats = 0; beats < 5; beats++)
        {
            socket.Say("""{"id":-2,"status":"ok"}""");
            script.RunFor(3700);
        }
        Same((socket.Pings, socket.Closed), (0, false));

        script.RunFor(1400);
        Same((socket.Pings, socket.Closed), (1, true));
    }

    private static string Value(int version) => $""" "mark":"m{version}","status":"confirmed","result":[],"version":{version} """;

    private static Task<string> TokenWith(string claims) =>
        Task.FromResult($"e30.{Convert.ToBase64String(Encoding.UTF8.GetBytes(claims.Replace('\'', '"'))).TrimEnd('=')}.{Guid.NewGuid()}");
}
