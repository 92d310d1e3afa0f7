# The C# client

A trial of a game found no way to call Tern from Unity, short of writing the retries, receipts and marks anew.

| question | option | result |
| --- | --- | --- |
| Protocol | The Java client's binary one | It needs a connection to every host, which a phone cannot have. Not built. |
| | HTTP, from the OpenAPI description | No watches, and each game would write its own retries. Not built. |
| | The WebSocket, with the TypeScript client's rules | Chosen. That client's tests were the list of cases. |
| JSON | `System.Text.Json`, or Newtonsoft | Neither is in .NET Standard 2.1, and both use reflection, which IL2CPP strips. |
| | A reader of 170 lines, and generated codecs | Chosen. A result is skipped once to find its request, and then read straight into its type, on the thread pool. |
| Threads | A `Poll()` for the game's loop | A paused game would answer no ping and lose its socket. |
| | One lock, with callbacks posted to the game's context | Chosen. No code of the game runs under the lock. |
| New enum constants | Fail the call | One new item in a shop would break every shipped game's `profile`. |
| | One `Unknown` constant | Two of them collide as keys of a map. |
| | A fresh number for each | Chosen. |

Clocks, timers and sockets come through `IPlatform`, so the scripted tests run in virtual time.

The .NET 10 SDK no longer has the references of .NET Standard 2.1, and would fetch them from NuGet. Version 8 has them. The tests use no package, so their runner is twenty lines of its own.

The scripted tests found one bug that the real cluster could not, since nodes send no blanks: `_at += Peek() ...` read `_at` before `Peek` had moved it.
