package org.trackpicture.cli;

import picocli.CommandLine.Command;

@Command(
    name = "admin",
    description =
        "Start the cluster, change the roster, drain a post, federate, manage credentials, or force recovery.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      BootstrapCommand.class,
      AddPostCommand.class,
      SetAddressCommand.class,
      SetBearerCommand.class,
      UpdateBundlesCommand.class,
      RetirePostCommand.class,
      DrainPostCommand.class,
      FinalizeUpgradeCommand.class,
      ForceRecoverCommand.class,
      ForceRosterCommand.class,
      RestoreCommand.class,
      SetAsideDataCommand.class,
      FederateCommand.class,
      RevokeFederateCommand.class,
      WriteFederationFileCommand.class,
      DropSourceCommand.class,
      RevokeCommand.class,
      IssueTokenCommand.class,
      IssueCertificateCommand.class,
      TakPackageCommand.class,
      RenewCertificateCommand.class
    })
final class AdminCommands {}
