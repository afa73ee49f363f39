import type { Membership } from "../format/api.js";
import { hasQuorum, parseNodeIndex } from "../format/membership.js";
import { createRange } from "../support/collections.js";
import type { Random } from "../support/random.js";
import type { ClusterNode } from "./local-cluster.js";
import type { Target } from "./schedule.js";

const SITE_COUNT = 4;

/** Returns the longest prefix of `names` without which the other validators have a quorum. */
function selectMinority(membership: Membership, names: string[]): string[] {
  const indexes = names.map(parseNodeIndex);
  const hasQuorumWithout = (count: number) => hasQuorum(membership, (index) => indexes.slice(count).includes(index));
  return names.filter((_, position) => hasQuorumWithout(position + 1));
}

/** Returns the members in the failure domains `sites`. A prover is with its home producer, and validators are spread evenly. */
function selectSiteMembers(
  { producers, provers, aggregators }: Membership,
  nodes: ClusterNode[],
  sites: number[],
): string[] {
  const getSite = ({ name, role }: ClusterNode) => {
    const index = parseNodeIndex(name);
    if (role === "validator") return index % SITE_COUNT;
    if (role === "aggregator") return aggregators?.[index]?.failure_domain;
    return producers[role === "prover" ? (provers[index]?.home_producer ?? -1) : index]?.failure_domain;
  };
  return nodes.filter((node) => node.role !== "replica" && sites.includes(getSite(node) ?? -1)).map(({ name }) => name);
}

/** Returns the names of the nodes that `target` selects. */
export function selectNodes(
  target: Target,
  membership: Membership,
  nodes: ClusterNode[],
  leader: string,
  random: Random,
): string[] {
  const listNames = (...roles: string[]) => nodes.filter((node) => roles.includes(node.role)).map((node) => node.name);
  const producers = listNames("producer");
  const holders = listNames("producer", "archive");
  const validators = listNames("validator");
  switch (target) {
    case "leader":
      return [leader];
    case "next-leader":
      return [`producer-${(producers.indexOf(leader) + 1) % producers.length}`];
    case "follower":
      return [random.drawElement(holders.filter((name) => name !== leader))];
    case "holder-majority":
      return random.drawSample(holders, holders.length - membership.custody_policy.signer_count_min + 1);
    case "all-followers":
      return holders.filter((name) => name !== leader);
    case "all-holders":
      return holders;
    case "all-producers":
      return producers;
    case "replica":
      return [random.drawElement(listNames("replica"))];
    case "all-aggregators":
      return listNames("aggregator");
    case "all-replicas":
      return listNames("replica");
    case "prover":
      return [random.drawElement(listNames("prover"))];
    case "all-provers":
      return listNames("prover");
    case "site":
      return selectSiteMembers(membership, nodes, [membership.producers[parseNodeIndex(leader)]?.failure_domain ?? 0]);
    case "two-sites":
      return selectSiteMembers(membership, nodes, random.drawSample(createRange(SITE_COUNT), 2));
    case "store":
    case "all-stores":
    case "governance":
    case "new-validator":
    case "new-producer":
    case "new-archive":
    case "new-prover":
      return [];
    case "validator":
      return [random.drawElement(validators)];
    case "relays":
      return validators.filter((_, index) => membership.validators[index]?.address);
    case "validator-minority":
      return selectMinority(membership, random.drawSample(validators, validators.length));
    case "validator-third": {
      const shuffled = random.drawSample(validators, validators.length);
      return shuffled.slice(0, selectMinority(membership, shuffled).length + 1);
    }
    case "all-validators":
      return validators;
    case "all-nodes":
      return nodes.map((node) => node.name);
  }
}
