using System.Text.Json;
using System.Text.Json.Serialization;

namespace Tern.Tests;

internal static class Checks
{
    /// <summary>It is only there so that a failure ends.</summary>
    public static readonly TimeSpan Limit = TimeSpan.FromMinutes(4);

    private static readonly JsonSerializerOptions Shown = new() { NumberHandling = JsonNumberHandling.AllowNamedFloatingPointLiterals, IncludeFields = true };

    public static void Holds(bool condition, string otherwise)
    {
        if (!condition)
        {
            throw new InvalidOperationException(otherwise);
        }
    }

    /// <summary>Compares by content.</summary>
    public static void Same(object? actual, object? expected)
    {
        (string one, string other) = (JsonSerializer.Serialize(actual, Shown), JsonSerializer.Serialize(expected, Shown));
        Holds(one == other, $"expected {other}, but got {one}");
    }

    public static async Task<T> Fails<T>(Task call, string saying = "")
        where T : Exception
    {
        await call.ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing);
        Exception? failure = call.Exception?.InnerException;
        Holds(failure is T && failure.Message.Contains(saying, StringComparison.Ordinal), $"expected {typeof(T).Name} '{saying}', but got {failure}");
        return (T)failure!;
    }

    public static async Task Eventually(Func<bool> holds)
    {
        using var limit = new CancellationTokenSource(2 * Limit);
        while (!holds())
        {
            await Task.Delay(20, limit.Token);
        }
    }
}
