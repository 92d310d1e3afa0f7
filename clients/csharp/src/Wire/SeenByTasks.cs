#nullable enable
using System.Collections.Generic;
using System.Linq;

namespace Tern.Wire
{
    /// <summary>The versions that the latest tasks have told, which a new socket lacks.</summary>
    internal sealed class SeenByTasks
    {
        /// <summary>It has room for more actors than a socket remembers.</summary>
        private const int MostChars = 8192;

        private readonly Queue<string> _tokens = new();

        /// <summary>As a greeting gives them.</summary>
        public string? Text => _tokens.Count == 0 ? null : string.Join(",", _tokens);

        public void Hear(Reply reply)
        {
            if (reply.Seen is string token)
            {
                _tokens.Enqueue(token);
                while (_tokens.Sum(it => it.Length) > MostChars)
                {
                    _tokens.Dequeue();
                }
            }
        }
    }
}
