#nullable enable
using System;
using System.Threading.Tasks;

namespace Tern
{
    /// <summary>A standing query.</summary>
    public sealed class Watch : IDisposable
    {
        private readonly TaskCompletionSource<NoResult> _ended = new(TaskCreationOptions.RunContinuationsAsynchronously);
        private readonly Action _stop;

        internal Watch(Action stop) => _stop = stop;

        /// <summary>Completes once the watch is disposed. Fails if the query or the listener throws, or the request is invalid.</summary>
        public Task Ended => _ended.Task;

        /// <summary>Ends the watch. On the thread of the callbacks, no value follows this.</summary>
        public void Dispose()
        {
            if (_ended.TrySetResult(default))
            {
                _stop();
            }
        }

        internal void Fail(Exception failure)
        {
            if (_ended.TrySetException(failure))
            {
                _stop();
            }
        }

        /// <summary>Runs a listener, unless the watch has ended. What it throws ends the watch.</summary>
        internal void Tell(Action listener)
        {
            try
            {
                if (!Ended.IsCompleted)
                {
                    listener();
                }
            }
            catch (Exception failure) when (failure is not OutOfMemoryException)
            {
                Fail(failure);
            }
        }
    }
}
