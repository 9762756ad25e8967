# N345: a SQL file that returned to the list ran again

**Found by** the independent operations tester. An edit of a comment in another file repeated its `DROP VIEW`, which deleted a view and its history.

**Cause.** A file counted as changed if the last applied list lacked its content.

**Fix.** An applied content counts as changed only if it replaces another content of the same name. The definitions of a returning file are also exempt from the reset that its statements' keys would cause in later files.

**Test.** `StartupScriptsTest.fileThatReturnsToTheListDoesNotRunAgain`, which failed before. The tester's script keeps the view.
