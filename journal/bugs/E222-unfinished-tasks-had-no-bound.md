# E222. A host's unfinished tasks had no bound

**Showed** By reading. During a cut, each task that calls the other side leaves a mark of about 600 bytes in memory. Only an actor's were bounded, so tasks of many actors could fill the heap, and the next host would read the same marks.

At an actor's bound, the tasks that its own tasks called were refused too, so those that filled it could have waited for each other for ever.

**Found by** a review.

**Fix** Marks may take an eighth of a host's memory for actors. Beyond it new tasks are refused, and from half of it on, those of an actor that has 64 KiB of marks. A task that another has called is refused only at twice its actor's bound.

**Test** `TaskBacklogTest` fails without either part.

**Cost** A full host also refuses tasks that would not have crossed the cut. To keep waiting marks only in the store would lift that.
