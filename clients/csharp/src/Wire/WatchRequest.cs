#nullable enable
using System;
using System.Threading;
using Tern.Json;

namespace Tern.Wire
{
    /// <summary>A watch. It names the last value that it was given, so no node can take it backwards.</summary>
    internal sealed class WatchRequest : Request
    {
        private readonly Action<Reply> _listener;

        /// <summary>A listener that is slow, or whose game is paused, is skipped ahead to the latest value.</summary>
        private Reply? _untold;
        private string? _mark;
        private bool _sent;

        public WatchRequest(Session session, Action<JsonWriter> frame, Action<Reply> listener)
            : base(session, frame)
        {
            _listener = listener;
            Watch = new Watch(Stop);
        }

        public Watch Watch { get; }

        public override void Attempt()
        {
            if (_mark != null && !Session.MayResume())
            {
                AttemptLater();
                return;
            }

            _sent = true;
            SendWith(new JsonWriter().Member("after", _mark));
        }

        public override void Receive(Reply reply)
        {
            if (reply.Mark != null && reply.Status is "confirmed" or "tentative")
            {
                _mark = reply.Mark;
                if (Interlocked.Exchange(ref _untold, reply) == null)
                {
                    Session.Callbacks.Add(() => Watch.Tell(() => _listener(Interlocked.Exchange(ref _untold, null)!)));
                }
            }
            else if (reply.Status == "refused")
            {
                AttemptLater();
            }
            else if (reply.Mark != null && reply.Status == "in_doubt")
            {
                // The node could not read a value. Its mark is not kept, so the next node gives it again.
            }
            else
            {
                Fail(reply.ToFailure());
            }
        }

        public override void Fail(TernException failure) => Watch.Fail(failure);

        public override void Close() => Watch.Dispose();

        private void Stop()
        {
            lock (Session.Platform.Gate)
            {
                if (_sent)
                {
                    SendInstead(new JsonWriter().Member("op", "unwatch"));
                }
                Forget();
            }
        }
    }
}
