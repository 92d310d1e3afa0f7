using System.Globalization;
using System.Reflection;
using Tern.Tests;

// No number may follow the player's language.
var culture = (CultureInfo)CultureInfo.InvariantCulture.Clone();
(culture.NumberFormat.NumberDecimalSeparator, culture.NumberFormat.NegativeSign) = (",", "\u2212");
CultureInfo.DefaultThreadCurrentCulture = CultureInfo.CurrentCulture = culture;

int failures = 0;
foreach (Type suite in new[] { typeof(ValueTests), typeof(RepeatTests), typeof(BudgetTests), typeof(ConnectionTests), typeof(ClusterTests) })
{
    foreach (MethodInfo test in suite.GetMethods(BindingFlags.Public | BindingFlags.Static).OrderBy(it => it.MetadataToken))
    {
        Task run = Task.Run(() => test.Invoke(null, null) as Task ?? Task.CompletedTask).WaitAsync(Limit);
        await run.ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing);
        Console.WriteLine(run.IsCompletedSuccessfully ? $"ok {test.Name}" : $"FAILED {test.Name}: {run.Exception?.InnerException}");
        failures += run.IsCompletedSuccessfully ? 0 : 1;
    }
}
return failures;
