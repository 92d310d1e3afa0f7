// Written by `tern types`. Change the actors and run it again, instead of editing this file.
import type * as tern from "tern-client";

export const Counter: tern.ActorType<"single", {
  updates: {
    increment(): number;
  };
  queries: {
    value(): number;
  };
  tasks: {};
}> = {
  name: "Counter",
  instances: "single",
  names: {
    updates: ["increment"],
    queries: ["value"],
    tasks: [],
  },
};

export const Festival: tern.ActorType<"multi", {
  updates: {
    catchLantern(player: string): number;
  };
  queries: {
    scores(): { [key: string]: number };
  };
  tasks: {};
}> = {
  name: "Festival",
  instances: "multi",
  names: {
    updates: ["catchLantern"],
    queries: ["scores"],
    tasks: [],
  },
};

export const Guild: tern.ActorType<"multi", {
  updates: {
    enlist(player: string): number;
    resign(player: string): boolean;
    kindle(player: string): number;
    say(player: string, text: string): null;
  };
  queries: {
    members(): string[];
    light(): number;
    chat(): Message[];
  };
  tasks: {};
}> = {
  name: "Guild",
  instances: "multi",
  names: {
    updates: ["enlist", "resign", "kindle", "say"],
    queries: ["members", "light", "chat"],
    tasks: [],
  },
};

export const Lobby: tern.ActorType<"multi", {
  updates: {
    takeSeat(player: string, seat: number): number;
    takeAnySeat(player: string): number;
    leave(player: string): boolean;
  };
  queries: {
    seats(): { [key: string]: string };
  };
  tasks: {};
}> = {
  name: "Lobby",
  instances: "multi",
  names: {
    updates: ["takeSeat", "takeAnySeat", "leave"],
    queries: ["seats"],
    tasks: [],
  },
};

export const Match: tern.ActorType<"single", {
  updates: {
    enter(player: string): number;
    catchLantern(player: string): number;
    end(): Standing[];
  };
  queries: {
    standings(): Standing[];
  };
  tasks: {
    payOut(): Standing[];
  };
}> = {
  name: "Match",
  instances: "single",
  names: {
    updates: ["enter", "catchLantern", "end"],
    queries: ["standings"],
    tasks: ["payOut"],
  },
};

export const MultiLog: tern.ActorType<"multi", {
  updates: {
    append(entry: string): number;
  };
  queries: {
    entries(): string[];
  };
  tasks: {};
}> = {
  name: "MultiLog",
  instances: "multi",
  names: {
    updates: ["append"],
    queries: ["entries"],
    tasks: [],
  },
};

export const Player: tern.ActorType<"single", {
  updates: {
    login(): Profile;
    earn(amount: number | bigint): number;
    spend(price: number | bigint): number;
    buy(item: "OIL" | "WICK" | "LANTERN"): number;
    collectPrize(match: string, prize: number | bigint): number;
  };
  queries: {
    gold(): number;
    profile(): Profile;
  };
  tasks: {};
}> = {
  name: "Player",
  instances: "single",
  names: {
    updates: ["login", "earn", "spend", "buy", "collectPrize"],
    queries: ["gold", "profile"],
    tasks: [],
  },
};

export const SingleLog: tern.ActorType<"single", {
  updates: {
    append(entry: string): number;
  };
  queries: {
    entries(): string[];
  };
  tasks: {};
}> = {
  name: "SingleLog",
  instances: "single",
  names: {
    updates: ["append"],
    queries: ["entries"],
    tasks: [],
  },
};

export interface Message {
  author: string;
  text: string;
  sentAt: string;
}

export interface Standing {
  player: string;
  points: number;
}

export interface Profile {
  name: string;
  gold: number;
  items: { [key in "OIL" | "WICK" | "LANTERN"]?: number };
  lastLogin: string | null;
}
