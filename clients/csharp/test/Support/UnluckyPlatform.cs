using Tern.Wire;

namespace Tern.Tests;

/// <summary>Real sockets, of which the first few break at an answer of some status.</summary>
internal sealed class UnluckyPlatform(TernOptions options, string status, int breaks, bool deliversIt = false) : IPlatform, ISocketListener
{
    private readonly Platform _real = new(options.ConfigureSocket);
    private ISocketListener _client = null!;

    public int Broken { get; private set; }
    public object Gate => _real.Gate;
    public long WallMs => _real.WallMs;
    public long SteadyMs => _real.SteadyMs;

    public TernClient Connect() => new(options, this);

    public IDisposable After(long delayMs, Action action) => _real.After(delayMs, action);

    public ISocket Dial(Uri address, ISocketListener listener)
    {
        _client = listener;
        return _real.Dial(address, this);
    }

    public void Opened() => _client.Opened();

    public void Closed(string reason, bool nodeIsStopping) => _client.Closed(reason, nodeIsStopping);

    public void Received(Reply reply)
    {
        bool breaking = reply.Status == status && Broken < breaks;
        if (!breaking || deliversIt)
        {
            _client.Received(reply);
        }
        if (breaking)
        {
            Broken++;
            Closed("it broke", false);
        }
    }
}
