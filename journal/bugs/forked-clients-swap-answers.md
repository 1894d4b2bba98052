# Forked Python workers got each other's answers

**Found by** a model testing the clients and connectors.

**How it showed.** A module used a client and then started a `multiprocessing.Pool`. Up to 230 of 800 searches gave another worker's items.

**Cause.** Every child inherited the parent's idle connection.

**Fix.** Connections belong to a process id. A watch that is read on in a child connects anew, with its cursor. The inherited pool is never touched, since another thread may have held its lock at the fork.

**Cost.** None.

**Test.** `test_a_forked_process_leaves_its_parents_connection_alone`.
