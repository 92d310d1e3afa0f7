#nullable enable
using System;
using System.Text;
using Tern.Json;

namespace Tern.Wire
{
    /// <summary>Something that a client carries from one connection to the next, until it ends.</summary>
    internal abstract class Request
    {
        /// <summary>A node takes 64 KiB, of which some is left for an id, a key, and a mark, a version or a date.</summary>
        private const int LargestBytes = (64 << 10) - 256;

        private readonly InvalidCallException? _flaw;
        private readonly string _frame = "";
        private IDisposable? _retry;
        private long _id;
        private int _failures;

        /// <summary>Takes the arguments as they are now, for every attempt.</summary>
        protected Request(Session session, Action<JsonWriter> frame)
        {
            Session = session;
            try
            {
                var json = new JsonWriter();
                frame(json);
                _frame = json.ToString();
                if (Encoding.UTF8.GetByteCount(_frame) > LargestBytes)
                {
                    _flaw = new InvalidCallException($"a message may have {LargestBytes} bytes; make larger calls over HTTP");
                }
            }
            catch (InvalidCallException flaw)
            {
                _flaw = flaw;
            }
        }

        protected Session Session { get; }

        public virtual void Begin(long id)
        {
            _id = id;
            if (_flaw != null)
            {
                Fail(_flaw);
            }
            else
            {
                Attempt();
            }
        }

        /// <summary>Sends, or sends again.</summary>
        public abstract void Attempt();

        public abstract void Receive(Reply reply);

        public abstract void Fail(TernException failure);

        /// <summary>Says that the client is closing.</summary>
        public virtual void Close() => Fail(new RefusedException("this client is closed"));

        /// <summary>Says that the region's time has been told.</summary>
        public virtual void TimeTold()
        {
        }

        /// <summary>Says that no reply will come to what was sent.</summary>
        public virtual void Dropped() => _retry?.Dispose();

        /// <summary>Sends the request, with the members that are known only now.</summary>
        protected void SendWith(JsonWriter more) =>
            Session.Connection.Send(_id, more.ToString() is { Length: > 0 } members ? $"{_frame},{members}" : _frame);

        protected void SendInstead(JsonWriter frame) => Session.Connection.Send(_id, frame.ToString());

        protected void AttemptLater()
        {
            _retry?.Dispose();
            _retry = Session.Platform.After(Connection.BackoffMs(++_failures), Attempt);
        }

        protected void Forget()
        {
            _retry?.Dispose();
            Session.Forget(_id);
        }
    }
}
