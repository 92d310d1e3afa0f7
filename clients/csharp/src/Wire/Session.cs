#nullable enable
using System;
using System.Collections.Generic;
using System.Linq;

namespace Tern.Wire
{
    /// <summary>A client's open requests, which it carries from one connection to the next.</summary>
    internal sealed class Session : IConnectionListener
    {
        private const int MostOpen = 1024;
        private const long ResumptionGapMs = 10;

        /// <summary>In the order in which they were made, which is that in which they are sent again.</summary>
        private readonly SortedDictionary<long, Request> _open = new();
        private long _lastId;
        private long _resumptionsPaidUpAtMs;
        private bool _closed;

        public Session(TernOptions options, IPlatform platform)
        {
            if (options.Nodes.Count == 0 || options.Timeout <= TimeSpan.Zero || options.Silence.TotalMilliseconds < 1)
            {
                throw new ArgumentException("give at least one node, and a Timeout and a Silence that are positive");
            }
            (Options, Platform, Callbacks) = (options, platform, new CallbackQueue(options.Callbacks));
            Connection = new Connection(options, platform, Callbacks, this);
            lock (platform.Gate)
            {
                Connection.Dial();
            }
        }

        public TernOptions Options { get; }
        public IPlatform Platform { get; }
        public CallbackQueue Callbacks { get; }
        public Connection Connection { get; }
        public KeyStreams Streams { get; } = new();
        public RetryBudget Budget { get; } = new();

        /// <summary>The highest version that each multi-instance actor has told, which a new socket lacks.</summary>
        public Recent<long> Versions { get; } = new();

        /// <summary>The keys of the calls that ended in doubt. That a repeat is refused does not settle them.</summary>
        public Recent<CallKey.Doubt> Doubted { get; } = new();

        bool IConnectionListener.AwaitsAnswer => _open.Count > 0;

        public T Start<T>(T request)
            where T : Request
        {
            lock (Platform.Gate)
            {
                if (_closed || _open.Count >= MostOpen)
                {
                    request.Fail(new RefusedException(_closed ? "this client is closed" : "this client has too many calls and watches open; let some end"));
                }
                else
                {
                    _open.Add(++_lastId, request);
                    request.Begin(_lastId);
                }
            }
            return request;
        }

        /// <summary>Counts a receipt or a watch that is taken up, unless that must wait: a node allows a player only so many.</summary>
        public bool MayResume()
        {
            bool may = _resumptionsPaidUpAtMs - Platform.SteadyMs < MostOpen * ResumptionGapMs;
            if (may)
            {
                _resumptionsPaidUpAtMs = Math.Max(_resumptionsPaidUpAtMs, Platform.SteadyMs) + ResumptionGapMs;
            }

            return may;
        }

        public void Forget(long id) => _open.Remove(id);

        public void Close()
        {
            lock (Platform.Gate)
            {
                _closed = true;
                Connection.Close();
                ForEach(it => it.Close());
            }
        }

        void IConnectionListener.Connected(ConnectedNode node)
        {
            ForEach(it => it.Attempt());
            Callbacks.Add(() => Options.OnConnection?.Invoke(node));
        }

        void IConnectionListener.Dropped()
        {
            ForEach(it => it.Dropped());
            Callbacks.Add(() => Options.OnConnection?.Invoke(null));
        }

        void IConnectionListener.Received(Reply reply) => _open.GetValueOrDefault(reply.Id)?.Receive(reply);

        void IConnectionListener.TimeTold() => ForEach(it => it.TimeTold());

        void IConnectionListener.Denied(string reason) => ForEach(it => it.Fail(new InvalidCallException(reason)));

        private void ForEach(Action<Request> action) => _open.Values.ToList().ForEach(action);
    }
}
