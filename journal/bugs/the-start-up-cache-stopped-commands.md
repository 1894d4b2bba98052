# The start-up cache stopped commands without a word

A model found these by running the launcher with other flags. None was released.

| How it showed | Cause | Fix |
|---|---|---|
| The first `get` ended with code 1 and no message if Java could not start. | All of the JVM's output was turned off, to hide one line. | Only that line is filtered out. |
| With `-Xshare:auto` or `-Xshare:off` among the user's flags, every `get` failed. | Java refuses them beside an ahead-of-time cache. | Such a command goes without the cache. |
| The cache held 574 pieces of machine code. | JDK 25 saves its adapters. Others [report](https://github.com/adoptium/adoptium-support/issues/1507) that they crash on a processor with fewer instructions, as a shared folder may meet. That crash was not reproduced here. | The cache holds no machine code. |

`LauncherCacheTest` covers the first two. For the third, `-Xlog:aot+codecache*` says that the code cache is empty.
