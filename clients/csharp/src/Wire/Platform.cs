#nullable enable
using System;
using System.Diagnostics;
using System.Net.WebSockets;
using System.Threading;

namespace Tern.Wire
{
    /// <summary>The device's own clocks, timers and sockets.</summary>
    internal sealed class Platform : IPlatform
    {
        private static readonly Stopwatch Steady = Stopwatch.StartNew();

        private readonly Action<ClientWebSocketOptions>? _configure;

        public Platform(Action<ClientWebSocketOptions>? configure) => _configure = configure;

        public object Gate { get; } = new();

        public long WallMs => DateTimeOffset.UtcNow.ToUnixTimeMilliseconds();

        public long SteadyMs => Steady.ElapsedMilliseconds;

        public IDisposable After(long delayMs, Action action) => new Alarm(Gate, delayMs, action);

        public ISocket Dial(Uri address, ISocketListener listener) => new NodeSocket(Gate, address, _configure, listener);

        /// <summary>A timer may fire after it is disposed, and this may not.</summary>
        private sealed class Alarm : IDisposable
        {
            private readonly Timer _timer;
            private bool _disposed;

            public Alarm(object gate, long delayMs, Action action) =>
                _timer = new Timer(_ => Ring(gate, action), null, Math.Clamp(delayMs, 0, int.MaxValue), Timeout.Infinite);

            public void Dispose()
            {
                _disposed = true;
                _timer.Dispose();
            }

            private void Ring(object gate, Action action)
            {
                lock (gate)
                {
                    if (!_disposed)
                    {
                        action();
                    }
                }
            }
        }
    }
}
