#nullable enable
using System;

namespace Tern.Wire
{
    /// <summary>All that the client needs of its device. The actions that it is given run while <see cref="Gate"/> is held.</summary>
    internal interface IPlatform
    {
        /// <summary>The lock on all of a client's state.</summary>
        object Gate { get; }

        /// <summary>It may be set to anything.</summary>
        long WallMs { get; }

        /// <summary>It may stand still while the device sleeps.</summary>
        long SteadyMs { get; }

        /// <summary>Runs an action later, unless what is returned has been disposed by then.</summary>
        IDisposable After(long delayMs, Action action);

        /// <summary>Begins to connect. Once the socket is disposed, it tells nothing more.</summary>
        ISocket Dial(Uri address, ISocketListener listener);
    }

    internal interface ISocket : IDisposable
    {
        void Send(string text);
    }

    internal interface ISocketListener
    {
        void Opened();

        void Received(Reply reply);

        /// <summary>The socket has closed, or could not be opened.</summary>
        void Closed(string reason, bool nodeIsStopping);
    }
}
