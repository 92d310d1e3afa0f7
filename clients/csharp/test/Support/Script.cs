using System.Text;
using System.Text.Json;
using System.Text.Json.Nodes;
using Tern.Wire;

namespace Tern.Tests;

/// <summary>A client in virtual time, whose nodes the test speaks for.</summary>
internal sealed class Script : SynchronizationContext, IPlatform, IDisposable
{
    public const string Confirmed = """ "status":"confirmed","result":1,"version":1 """;
    public const long LongAgoMs = 1_500_000_000_000;

    private readonly List<Alarm> _alarms = [];

    public Script(Action<TernOptions>? change = null, params string[] nodes)
    {
        var options = new TernOptions(nodes.Length > 0 ? nodes : ["http://west"]) { Timeout = TimeSpan.FromHours(1), Callbacks = this };
        change?.Invoke(options);
        Client = new TernClient(options, this);
    }

    public TernClient Client { get; }
    public SingleLogRef Single => SingleLogRef.Of(Client, "k");
    public MultiLogRef Multi => MultiLogRef.Of(Client, "k");
    public List<ScriptedSocket> Sockets { get; } = [];
    public bool Online { get; set; } = true;

    /// <summary>What a greeting tells.</summary>
    public long? TimeMs { get; set; } = LongAgoMs;
    public string? Pool { get; set; }
    public int? Protocol { get; set; } = 2;
    public long? ExpiresInMs { get; set; }
    public long? HeartbeatMs { get; set; }

    public object Gate { get; } = new();
    public long SteadyMs { get; private set; }
    public long ClockErrorMs { get; set; }
    public long WallMs => SteadyMs + ClockErrorMs;

    public IDisposable After(long delayMs, Action action)
    {
        _alarms.Add(new Alarm(_alarms, SteadyMs + delayMs, action));
        return _alarms[^1];
    }

    public override void Post(SendOrPostCallback d, object? state) => _alarms.Add(new Alarm(_alarms, SteadyMs, () => d(state)));

    public ISocket Dial(Uri address, ISocketListener listener)
    {
        Sockets.Add(new ScriptedSocket(this, address.Host, listener));
        return Sockets[^1];
    }

    public void RunFor(long ms)
    {
        long endMs = SteadyMs + ms;
        while (_alarms.MinBy(it => it.DueMs) is Alarm next && next.DueMs <= endMs)
        {
            next.Dispose();
            SteadyMs = next.DueMs;
            next.Ring();
        }
        SteadyMs = endMs;
    }

    /// <summary>The open socket, once it has had so many requests.</summary>
    public ScriptedSocket Asked(int requests = 1)
    {
        for (int waitedMs = 0; Sockets[^1].Closed || Sockets[^1].Requests.Count < requests; waitedMs++)
        {
            Holds(waitedMs < 60_000, "no request came");
            RunFor(Math.Min(waitedMs, 1));
        }
        return Sockets[^1];
    }

    public void Dispose() => Client.Dispose();

    private sealed class Alarm(List<Alarm> all, long dueMs, Action action) : IDisposable
    {
        public long DueMs => dueMs;

        public void Ring() => action();

        public void Dispose() => all.Remove(this);
    }
}

/// <summary>A node's end of one socket. It greets by itself, and says nothing else unless it is told to.</summary>
internal sealed class ScriptedSocket : ISocket
{
    private readonly Script _script;
    private readonly ISocketListener _listener;

    public ScriptedSocket(Script script, string region, ISocketListener listener)
    {
        (_script, Region, _listener) = (script, region, listener);
        script.Post(_ => (script.Online ? listener.Opened : (Action)Break)(), null);
    }

    public string Region { get; }
    public List<JsonNode> Requests { get; } = [];
    public bool Closed { get; private set; }
    public int Pings { get; private set; }
    public string? Seen { get; private set; }

    /// <summary>One member of each request.</summary>
    public List<JsonNode?> All(string name) => Requests.Select(it => it[name]).ToList();

    public void Send(string text)
    {
        JsonNode frame = JsonNode.Parse(text)!;
        Seen ??= (string?)frame["seen"];
        var greeting = new { id = 0, status = "ok", region = Region, regionId = Region.Length, timeMs = _script.TimeMs, protocol = _script.Protocol, pool = _script.Pool, expiresInMs = _script.ExpiresInMs, heartbeatMs = _script.HeartbeatMs };
        switch ((string?)frame["op"])
        {
            case "hello": _script.Post(_ => Say(JsonSerializer.Serialize(greeting)), null); break;
            case "ping": Pings++; break;
            default: Requests.Add(frame); break;
        }
    }

    /// <summary>Answers a request, by default the latest, with these members.</summary>
    public void Answer(string members, Index? request = null) => Say($$"""{"id":{{Requests[request ?? ^1]["id"]}},{{members}}}""");

    public void TellTime(long timeMs) => Say(JsonSerializer.Serialize(new { id = 0, status = "ok", timeMs }));

    public void Break() => _listener.Closed("it broke", false);

    public void Dispose() => Closed = true;

    public void Say(string json)
    {
        if (!Closed)
        {
            _listener.Received(new Reply(Encoding.UTF8.GetBytes(json)));
        }
    }
}
