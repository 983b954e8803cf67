# The installation commands left an earlier installation in use

**Found by** a review of the manual.

**How it showed.** On a machine that had `/var/lib/trackpicture`, the commands copied the new bundle into a subdirectory,
so the post kept its old roster. After a `force-roster`, that roster trusts the fenced posts. The link in `/opt` kept its
old target in the same way.

**Cause.** `cp -r` and `ln -s` write into a target that is an existing directory.

**Fix.** The manual has `cp -rT` and `ln -sfn`.

**Test.** `InstallationRecipeTest` runs those lines of the manual.

**Cost.** None.
