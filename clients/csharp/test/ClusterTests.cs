using System.Collections.Concurrent;
using System.Numerics;
using static Tern.Tests.Cluster;

namespace Tern.Tests;

internal static class ClusterTests
{
    public static async Task CallsAreTypedAndFailAsTheyDoInJava()
    {
        using TernClient client = Connect(West);
        PlayerRef ana = PlayerRef.Of(client, "ana");

        Same(await ana.WithVersion().Buy(Item.WICK), new { Result = 90, Version = 1 });
        Same((await ana.Profile()).Items, new { WICK = 1 });
        await Fails<RejectedException>(ana.Spend(1000), "not enough gold");
        await Fails<RejectedException>(ana.IfVersion(0).Spend(1));
        await Fails<InvalidCallException>(ana.Buy((Item)77));
        Same(await ana.WithIdempotencyKey("once").Spend(10), 80);
        Same(await ana.WithIdempotencyKey("once").MoveHere().Spend(10), 80);
        Same(await ana.Earn((1L << 60) + 1), (1L << 60) + 81);
        await Fails<InvalidCallException>(SingleLogRef.Of(client, "big").Append(new string('x', 70_000)));
        await Fails<InvalidCallException>(SingleLogRef.Of(client, "big").Append(null!), "must be a string");

        MatchRef match = MatchRef.Of(client, await client.MintKey());
        await match.Enter("bo");
        Same(await match.PayOut(), new[] { new Standing { Player = "bo" } });
    }

    public static async Task EveryKindOfValueComesBackAsItWent()
    {
        using TernClient client = Connect(West);
        MirrorRef mirror = MirrorRef.Of(client, "m");
        var small = new Game.Task { B = -128, C = 'é', D = 0.1 + 0.2, F = float.MaxValue, S = -2, Z = true, L = long.MinValue, Text = "\"\\\n\u0001😀" };
        var values = new Values
        {
            At = DateTimeOffset.UnixEpoch.AddTicks(1),
            There = new DateTimeOffset(2027, 1, 31, 18, 0, 0, TimeSpan.FromMinutes(345)),
            Day = "2027-01-31",
            Lasting = -new TimeSpan(2, 3, 4, 5, 6),
            Id = Guid.NewGuid(),
            Price = -19.90m,
            Huge = -BigInteger.Pow(10, 40),
            Bytes = [0, 255],
            Longs = [1, -1],
            Numbered = { [7] = [Suit.@event], [-1] = [] },
            Paired = [new([1, 2], "x")],
        };

        Same(await mirror.Task(small), small);
        Same(await mirror.Values(values), values);
        Holds((await mirror.Values(values)).Huge == values.Huge, "a large number changed");
        Same(await mirror.Quotients(0), new[] { double.PositiveInfinity, double.NegativeInfinity, double.NaN });
        Same((await mirror.Quotients(-0.0))[0], double.NegativeInfinity);
        Same((await mirror.Many(20_000))[^1].Text, "item-19999");
        var sack = new Sack { All = [new Gem { Gem_ = 3, Suit = Suit.CUPS }, new Gem(), new LootCoin { Value = Coin.PENNY }, new Sack()] };
        Same(((Sack)await mirror.GetType_(sack)).All.Cast<object>(), sack.All.Cast<object>());
        sack.All.Add(sack);
        await Fails<InvalidCallException>(mirror.GetType_(sack), "holds itself");
    }

    public static async Task ACallWhoseAnswerIsLostIsAppliedOnce()
    {
        var unlucky = new UnluckyPlatform(Options(Nodes(West)), "confirmed", 3);
        using TernClient client = unlucky.Connect();
        SingleLogRef log = SingleLogRef.Of(client, "unlucky");

        Same(await log.Append("a"), 1);
        Same(unlucky.Broken, 3);
        Same(await log.Entries(), new[] { "a" });
    }

    public static async Task ATentativeUpdateIsAppliedOnceAndFollowedWithAnotherRegionInReach()
    {
        foreach (bool deliversIt in new[] { false, true })
        {
            using TernClient client = new UnluckyPlatform(Options([Nodes(West)[0], Nodes(East)[0]]), "tentative", 1, deliversIt).Connect();
            MultiLogRef log = MultiLogRef.Of(client, $"twice-{deliversIt}");

            Same((await Surely(async () => await (await log.Tentatively().Append("gift")).Verdict)).Result, 1);
            Same(await log.WithView(ActorView.Latest).Entries(), new[] { "gift" });
        }
    }

    public static async Task AVerdictIsPushedAfterAPartitionAlsoToANewClient()
    {
        using TernClient inWest = Connect(West), inEast = Connect(East), another = Connect(East);
        (LobbyRef west, LobbyRef east) = (LobbyRef.Of(inWest, "finals"), LobbyRef.Of(inEast, "finals"));
        await Surely(() => west.TakeSeat("first", 1));
        Reading<Dictionary<int, string>>? seen = null;
        using Watch watch = east.Watching().Seats(it => seen = it);
        await Eventually(() => seen?.Result.Count == 1);

        Ask("cut");
        await Surely(() => west.TakeSeat("ana", 7));
        Tentative<int> taken = await east.Tentatively().TakeSeat("bo", 7);
        await Eventually(() => seen is { Tentative: true } it && it.Result.GetValueOrDefault(7) == "bo");
        Task elsewhere = another.Verdict(taken.Receipt!);
        Ask("heal");

        await Fails<RejectedException>(taken.Verdict, "seat 7 is taken by ana");
        await Fails<RejectedException>(elsewhere, "seat 7 is taken by ana");
        await Eventually(() => !seen!.Tentative);
        Same(seen!.Result, new Dictionary<int, string> { [1] = "first", [7] = "ana" });
    }

    public static async Task AFollowerGetsEachEventOnceThroughACut()
    {
        using TernClient west = Connect(West), east = Connect(East);
        ConcurrentQueue<string> heard = [];
        await MirrorRef.Of(west, "tavern").Say("1");
        using Watch following = MirrorRef.Of(east, "tavern").Following().Talk(0, (line, number) => heard.Enqueue($"{line} {number}"));

        for (int i = 2; i <= 30; i++)
        {
            await MirrorRef.Of(west, "tavern").Say($"{i}");
            _ = i switch { 10 => Ask("cut"), 30 => Ask("heal"), _ => "" };
        }

        await Eventually(() => heard.Count >= 30);
        Same(heard, Enumerable.Range(1, 30).Select(i => $"{i} {i}"));
    }

    public static async Task AFollowerEndsOnceItsEventsAreTakenBack()
    {
        using TernClient west = Connect(West);
        foreach (int lines in new[] { 0, 3 })
        {
            ConcurrentQueue<string> heard = [];
            MirrorRef tavern = MirrorRef.Of(west, $"retold-{lines}");
            await tavern.Say("first");
            using Watch following = tavern.Following().Talk(0, (line, _) => heard.Enqueue(line));
            await Eventually(() => !heard.IsEmpty);
            await Task.Delay(20);

            await tavern.Retell(lines);

            await Fails<InvalidCallException>(following.Ended, "the log has gone back, as after a restore or a promotion; follow it anew, from 0");
            Same(heard.Count, 1);
        }
    }

    public static async Task ASocketGetsOnlyWhatItsTokenAllows()
    {
        foreach (string? token in new[] { null, "forged", Ask("token bo player 3600") })
        {
            using TernClient client = Connect(West, it => it.Token = token == null ? null : () => Task.FromResult(token));
            using Watch spying = PlayerRef.Of(client, "ana").Watching().Gold(_ => Holds(false, "pushed"));

            await Fails<InvalidCallException>(PlayerRef.Of(client, "ana").Gold());
            await Fails<InvalidCallException>(spying.Ended);
        }
    }

    public static async Task CallsAndWatchesCarryOnWhenTheClientsNodeIsKilled()
    {
        string? node = null;
        using TernClient west = Connect(West, options => options.OnConnection = it => node = it?.Address ?? node), east = Connect(East);
        List<string> entries = Enumerable.Range(0, 20).Select(i => $"{i}").ToList();
        // Enough actors that the node's own shards hold some.
        List<string> keys = Enumerable.Range(0, 8).Select(i => $"log-{i}").ToList();
        List<ConcurrentQueue<List<string>>> histories = [];
        await AppendToAll(entries[0]);
        foreach ((string key, TernClient client) in keys.SelectMany(key => new[] { (key, west), (key, east) }))
        {
            _ = SingleLogRef.Of(client, key).Watching().Entries(Recorder());
            _ = MultiLogRef.Of(client, key).Watching().Entries(Recorder());
        }

        foreach (string entry in entries.Skip(1))
        {
            Task appended = AppendToAll(entry);
            _ = entry == "10" ? Ask($"kill {West}-{Array.IndexOf(Nodes(West), node) + 1}") : "";
            await appended;
        }

        await Eventually(() => histories.All(it => it.LastOrDefault()?.Count == entries.Count));
        foreach (ConcurrentQueue<List<string>> history in histories)
        {
            List<List<string>> shown = [.. history];
            Same(shown, shown.Select(it => it.Count).Order().Select(count => entries.Take(count)));
        }

        Task AppendToAll(string entry) => Task.WhenAll(
            keys.SelectMany(key => new[] { SingleLogRef.Of(west, key).Append(entry), Surely(() => MultiLogRef.Of(west, key).Append(entry)) }));

        Action<Reading<List<string>>> Recorder()
        {
            ConcurrentQueue<List<string>> history = [];
            histories.Add(history);
            return it => history.Enqueue(it.Result.Take((int)it.Version).ToList());
        }
    }

    /// <summary>An update that was lost with its host is known not to be applied, and so is made anew.</summary>
    private static async Task<T> Surely<T>(Func<Task<T>> update)
    {
        try
        {
            return await update();
        }
        catch (RejectedException failure) when (failure.Lost)
        {
            return await Surely(update);
        }
    }
}
