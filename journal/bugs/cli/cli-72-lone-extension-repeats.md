# cli-72: a repeated `extend` extended twice after the move of a row with a lone backup

**Found by** a model tester of the clients.

**Cause.** `ExtendCommand.hasInheritedExtension` looked for a revision of the row's earlier feeds. The extension of a lone backup is the request `FEED:backup:NAME`.

**Fix.** That request counts too, if it is confirmed.

**Test.** `SyncIT.repeatsNoExtensionOfALoneBackupAfterAMove`.
