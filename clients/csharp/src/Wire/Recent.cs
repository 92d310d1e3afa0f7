#nullable enable
using System.Collections.Generic;

namespace Tern.Wire
{
    /// <summary>A map that remembers at least the 4,096 entries that were set last, and at most twice as many.</summary>
    internal sealed class Recent<T>
    {
        private const int Least = 4096;

        private Dictionary<string, T> _newer = new();
        private Dictionary<string, T> _older = new();

        public T? Find(string key) => _newer.TryGetValue(key, out T? value) || _older.TryGetValue(key, out value) ? value : default;

        public void Set(string key, T value)
        {
            _newer[key] = value;
            if (_newer.Count == Least)
            {
                (_older, _newer) = (_newer, new Dictionary<string, T>());
            }
        }
    }
}
