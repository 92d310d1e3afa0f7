#nullable enable
using System;
using System.Threading.Tasks;
using Tern.Json;
using Tern.Wire;

namespace Tern
{
    /// <summary>
    /// A connection to one region. It connects in the background, moves to another node when its own fails, and carries its
    /// open calls, receipts and watches along. Any thread may use it.
    /// </summary>
    public sealed class TernClient : IDisposable
    {
        /// <summary>Begins to connect. Calls may be made at once.</summary>
        public TernClient(TernOptions options)
            : this(options, new Platform((options ?? throw new ArgumentNullException(nameof(options))).ConfigureSocket))
        {
        }

        internal TernClient(TernOptions options, IPlatform platform) => Session = new Session(options.Copy(), platform);

        internal Session Session { get; }

        /// <summary>The outcome of a tentative update, such as one whose receipt was kept while the game was closed.</summary>
        /// <returns>A version that has the update.</returns>
        public Task<long> Verdict(string receipt) =>
            Session.Start(new Call(Session, json => json.Member("receipt", receipt)) { Receipt = receipt ?? throw new ArgumentNullException(nameof(receipt)) })
                .Outcome(it => it.Version ?? 0);

        /// <summary>A new key that names this region as its birthplace, so using it needs no other region.</summary>
        public Task<string> MintKey() => Session.Start(new Call(Session, json => json.Member("op", "mint"))).Outcome(it => it.Key!);

        /// <summary>Ends the watches, and fails the open calls as refused or in doubt.</summary>
        public void Dispose() => Session.Close();
    }
}
