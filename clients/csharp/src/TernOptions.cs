#nullable enable
using System;
using System.Collections.Generic;
using System.Net.WebSockets;
using System.Threading;
using System.Threading.Tasks;

namespace Tern
{
    /// <summary>How a <see cref="TernClient"/> connects. It takes a copy when it is made.</summary>
    public sealed class TernOptions
    {
        /// <summary>Takes the nodes' HTTP addresses, which are tried in this order.</summary>
        public TernOptions(params string[] nodes) => Nodes = new List<string>(nodes);

        /// <summary>Those addresses. The client keeps to the first region that it reaches.</summary>
        public IReadOnlyList<string> Nodes { get; }

        /// <summary>Is asked for a token at each connection, and before the last one expires.</summary>
        public Func<Task<string>>? Token { get; set; }

        /// <summary>For how long a call is retried until its first answer.</summary>
        public TimeSpan Timeout { get; set; } = TimeSpan.FromSeconds(10);

        /// <summary>While a call or a watch is open, a node is given up after twice so much silence. It is asked to break that in time.</summary>
        public TimeSpan Silence { get; set; } = TimeSpan.FromSeconds(2.5);

        /// <summary>Is told each time that the client connects, and with null each time that it is cut off.</summary>
        public Action<ConnectedNode?>? OnConnection { get; set; }

        /// <summary>
        /// Where listeners and the two functions above run, one at a time. By default it is the context in which these
        /// options are made, which in Unity and Godot is the main thread. Null stands for the thread pool.
        /// </summary>
        public SynchronizationContext? Callbacks { get; set; } = SynchronizationContext.Current;

        /// <summary>Is given each new socket's options, to set a proxy or the certificates to trust.</summary>
        public Action<ClientWebSocketOptions>? ConfigureSocket { get; set; }

        internal TernOptions Copy() => (TernOptions)MemberwiseClone();
    }

    /// <summary>Where a connection leads.</summary>
    public sealed class ConnectedNode
    {
        internal ConnectedNode(string address, string region, long regionId) => (Address, Region, RegionId) = (address, region, regionId);

        /// <summary>One of <see cref="TernOptions.Nodes"/>.</summary>
        public string Address { get; }

        /// <summary>The name of its region.</summary>
        public string Region { get; }

        /// <summary>Differs each time that a region of this name joins the cluster.</summary>
        public long RegionId { get; }

        /// <summary>The name of its pool of updates, if it has one.</summary>
        internal string? Pool { get; set; }
    }
}
