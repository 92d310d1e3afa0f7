#nullable enable
using System;
using System.Collections.Generic;
using System.Threading;

namespace Tern.Wire
{
    /// <summary>Runs the application's callbacks in order, one at a time, and outside the client's lock.</summary>
    internal sealed class CallbackQueue
    {
        private readonly SynchronizationContext _context;

        private readonly Queue<Action> _waiting = new();
        private bool _posted;

        public CallbackQueue(SynchronizationContext? context) => _context = context ?? new SynchronizationContext();

        public void Add(Action callback)
        {
            lock (_waiting)
            {
                _waiting.Enqueue(callback);
                if (!_posted)
                {
                    Post();
                }
            }
        }

        private void Post()
        {
            _posted = _waiting.Count > 0;
            if (_posted)
            {
                _context.Post(_ => RunWaiting(), null);
            }
        }

        /// <summary>Those that are added meanwhile get another turn, so that a frame can end.</summary>
        private void RunWaiting()
        {
            try
            {
                for (int left = Locked(() => _waiting.Count); left > 0; left--)
                {
                    Locked(_waiting.Dequeue)();
                }
            }
            finally
            {
                lock (_waiting)
                {
                    Post();
                }
            }
        }

        private T Locked<T>(Func<T> step)
        {
            lock (_waiting)
            {
                return step();
            }
        }
    }
}
