#nullable enable
using System;
using System.Threading.Tasks;
using Tern.Json;

namespace Tern.Wire
{
    /// <summary>Gives a listener each event after a number, once and in order. Its fields belong to the queue of callbacks.</summary>
    internal sealed class EventFollower<T>
    {
        private const long RetryMs = 500;
        private const string WentBack = "the log has gone back, as after a restore or a promotion; follow it anew, from 0";

        private readonly ActorHandle _actor;
        private readonly Session _session;
        private readonly ActorMethod<Events<T>> _method;
        private readonly Action<T, long> _listener;
        private long _seen;
        private int? _seenStamp;
        private long _announced;
        private bool _asking;

        public EventFollower(ActorHandle actor, Session session, ActorMethod<Events<T>> method, long after, Action<T, long> listener)
        {
            (_actor, _session, _method, _seen, _listener) = (actor, session, method, after, listener);
            lock (session.Platform.Gate)
            {
                Watch = actor.Watch(method, json => Codecs.OfLong.Write(json, Events.Recent), it => Pushed(it.Result));
            }
        }

        public Watch Watch { get; }

        private void Pushed(Events<T> recent)
        {
            if (recent.Last < _announced)
            {
                throw new InvalidCallException(WentBack);
            }
            _announced = recent.Last;
            if (_seen < 0 || recent.Last - recent.All.Count <= _seen)
            {
                Tell(recent);
            }
            else if (!_asking)
            {
                CatchUp();
            }
        }

        private void Tell(Events<T> events)
        {
            if (_seenStamp is int before && events.StampOf(_seen) is int now && now != before)
            {
                throw new InvalidCallException(WentBack);
            }
            long first = events.Last - events.All.Count + 1;
            for (long number = Math.Max(first, _seen + 1); number <= events.Last && !Watch.Ended.IsCompleted; number++)
            {
                _listener(events.All[(int)(number - first)], number);
            }
            if (events.Last >= _seen)
            {
                (_seen, _seenStamp) = (events.Last, events.StampOf(events.Last));
            }
        }

        private void CatchUp()
        {
            _asking = _seen < _announced;
            if (_asking)
            {
                _actor.Result(_method, json => Codecs.OfLong.Write(json, _seen))
                    .ContinueWith(answer => InTurn(() => Answered(answer)), TaskScheduler.Default);
            }
        }

        private void Answered(Task<Events<T>> answer)
        {
            if (answer.Exception?.InnerException is RejectedException { Message: WentBack })
            {
                throw new InvalidCallException(WentBack);
            }
            if (answer.Exception?.InnerException is RefusedException)
            {
                lock (_session.Platform.Gate)
                {
                    _ = _session.Platform.After(RetryMs, () => InTurn(CatchUp));
                }
            }
            else
            {
                Tell(answer.GetAwaiter().GetResult());
                CatchUp();
            }
        }

        private void InTurn(Action step) => _session.Callbacks.Add(() => Watch.Tell(step));
    }
}
