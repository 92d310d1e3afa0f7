#nullable enable
using System;
using System.Collections.Generic;
using System.Net.WebSockets;
using System.Text;
using System.Threading;
using System.Threading.Tasks;

namespace Tern.Wire
{
    /// <summary>A WebSocket, which is read and written on the thread pool.</summary>
    internal sealed class NodeSocket : ISocket
    {
        private const int UsualBytes = 4 << 10;

        private readonly object _gate;
        private readonly ISocketListener _listener;
        private readonly ClientWebSocket _socket = new();
        private readonly Queue<string> _unsent = new();
        private bool _sending;
        private bool _disposed;

        public NodeSocket(object gate, Uri address, Action<ClientWebSocketOptions>? configure, ISocketListener listener)
        {
            _gate = gate;
            _listener = listener;
            Run(async () =>
            {
                _socket.Options.KeepAliveInterval = TimeSpan.Zero;
                configure?.Invoke(_socket.Options);
                await _socket.ConnectAsync(address, CancellationToken.None).ConfigureAwait(false);
                Tell(listener.Opened);
                await ReceiveAll().ConfigureAwait(false);
            });
        }

        public void Send(string text)
        {
            _unsent.Enqueue(text);
            if (!_sending)
            {
                _sending = true;
                Run(SendAll);
            }
        }

        public void Dispose()
        {
            _disposed = true;
            _socket.Dispose();
        }

        private async Task SendAll()
        {
            while (NextUnsent() is string text)
            {
                var bytes = new ArraySegment<byte>(Encoding.UTF8.GetBytes(text));
                await _socket.SendAsync(bytes, WebSocketMessageType.Text, true, CancellationToken.None).ConfigureAwait(false);
            }
        }

        private string? NextUnsent()
        {
            lock (_gate)
            {
                _sending = !_disposed && _unsent.Count > 0;
                return _sending ? _unsent.Dequeue() : null;
            }
        }

        private async Task ReceiveAll()
        {
            byte[] usual = new byte[UsualBytes];
            byte[] buffer = usual;
            for (int filled = 0; ;)
            {
                var room = new ArraySegment<byte>(buffer, filled, buffer.Length - filled);
                WebSocketReceiveResult part = await _socket.ReceiveAsync(room, CancellationToken.None).ConfigureAwait(false);
                filled += part.Count;
                if (part.MessageType == WebSocketMessageType.Close)
                {
                    bool stopping = part.CloseStatus == WebSocketCloseStatus.EndpointUnavailable;
                    Tell(() => _listener.Closed($"the node closed the socket: {part.CloseStatusDescription}", stopping));
                    return;
                }
                if (part.EndOfMessage)
                {
                    var reply = new Reply(buffer == usual ? usual.AsSpan(0, filled).ToArray() : buffer);
                    (buffer, filled) = (usual, 0);
                    Tell(() => _listener.Received(reply));
                }
                else if (filled == buffer.Length)
                {
                    Array.Resize(ref buffer, 2 * filled);
                }
            }
        }

        private void Run(Func<Task> work) => Task.Run(work).ContinueWith(
            failed =>
            {
                string reason = failed.Exception?.GetBaseException().Message ?? "the socket was aborted";
                Tell(() => _listener.Closed(reason, false));
            },
            CancellationToken.None,
            TaskContinuationOptions.NotOnRanToCompletion,
            TaskScheduler.Default);

        private void Tell(Action news)
        {
            lock (_gate)
            {
                if (!_disposed)
                {
                    news();
                }
            }
        }
    }
}
