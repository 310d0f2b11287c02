-- Scores the recorded symbols of many emails in one request.

local auth_results = require 'lua_auth_results'
local rspamd_ip = require 'rspamd_ip'
local rspamd_util = require 'rspamd_util'
local configuration = require 'mailrewind.configuration'
local protobuf = require 'mailrewind.protobuf'
local rules = require 'mailrewind.rules'
local symbol_format = require 'mailrewind.symbols'

local RESCORE_CACHE_KEY = 'mailrewind_rescore'

local function return_nil()
  return nil
end

-- Gives each record of the RescoreRequest in the body a named result, which rspamd scores like the default one.
local function start_rescore(task)
  if not task:get_request_header('X-Mailrewind-Rescore') then
    return
  end
  for _, name in ipairs(configuration.check_names) do
    task:disable_symbol(name)
  end
  local batch, rules_digest = { weights_by_name = {} }, rules.compute_digest()
  local request = protobuf.decode_message(tostring(task:get_content()):match('\r\n\r\n(.*)'))
  for index, bytes in ipairs(request[1]) do
    local record = protobuf.decode_message(bytes)
    local early_symbols, late_symbols = symbol_format.split_symbols(record[protobuf.RECORD_FIELDS.symbols][1])
    local email = {
      result_name = tostring(index), request_headers = record[protobuf.RECORD_FIELDS.request_headers],
      late_symbols = late_symbols,
    }
    task:add_named_result(email.result_name, return_nil)
    email.is_scorable = (record[protobuf.RECORD_FIELDS.rules_digest] or {})[1] == rules_digest
        and symbol_format.insert_symbols(task, email.result_name, early_symbols, batch.weights_by_name)
    batch[index] = email
  end
  task:cache_set(RESCORE_CACHE_KEY, batch)
end

-- rspamd evaluates the composites of all results a second time if a postfilter adds a symbol to the default result.
-- Returning true adds one, so either all emails of a request must have late symbols, or none.
local function insert_late_symbols(task)
  local batch = task:cache_get(RESCORE_CACHE_KEY) or {}
  local has_late_symbols = batch[1] ~= nil and batch[1].late_symbols ~= ''
  for _, email in ipairs(batch) do
    email.is_scorable = email.is_scorable and (email.late_symbols ~= '') == has_late_symbols
        and symbol_format.insert_symbols(task, email.result_name, email.late_symbols, batch.weights_by_name)
  end
  return has_late_symbols
end

local function list_header_values(email, name)
  local values, prefix = {}, name .. ':'
  for _, line in ipairs(email.request_headers) do
    if line:sub(1, #prefix) == prefix then
      values[#values + 1] = line:sub(#prefix + 1)
    end
  end
  return values
end

-- The task methods that milter_headers may call on a rescored email.
local email_methods = {
  cache_get = return_nil, has_pre_result = return_nil, modify_header = return_nil,
  has_flag = function(_, flag) return flag == 'milter' end,
  get_queue_id = function(email) return list_header_values(email, 'Queue-ID')[1] end,
  get_user = function(email) return list_header_values(email, 'User')[1] end,
  set_milter_reply = function(email, reply) table.insert(email.replies, reply) end,
  get_ip = function(email)
    local address = list_header_values(email, 'IP')[1]
    return address and rspamd_ip.from_string(address:match('^%[(.*)%]') or address:match('^([%d.]+):%d+$') or address)
  end,
  get_recipients = function(email)
    return rspamd_util.parse_mail_address(table.concat(list_header_values(email, 'Rcpt'), ','))
  end,
}
for _, name in ipairs({ 'get_symbols_all', 'get_metric_score', 'get_metric_action' }) do
  email_methods[name] = function(email) return email.task[name](email.task, email.result_name) end
end
for _, name in ipairs({ 'get_symbol', 'has_symbol' }) do
  email_methods[name] = function(email, symbol) return email.task[name](email.task, symbol, email.result_name) end
end

local email_metatable = {
  __index = function(email, name)
    email.is_scorable = email.is_scorable and email_methods[name] ~= nil
    return email_methods[name]
  end,
}

-- Returns a RescoreResult, which is empty if the email needs a scan.
local function encode_result(task, email)
  email.task, email.replies = task, {}
  setmetatable(email, email_metatable)
  -- The call clears is_scorable if it uses a method that needs the email.
  if not email.is_scorable or not pcall(configuration.write_milter_fields or return_nil, email)
      or not email.is_scorable then
    return ''
  end
  local added_fields, removed_indexes = {}, {}
  for _, reply in ipairs(email.replies) do
    for name, fields in pairs(reply.add_headers or {}) do
      for _, field in ipairs(fields.value and { fields } or fields) do
        added_fields[#added_fields + 1] = name .. ':' .. field.value
      end
    end
    for name, index in pairs(reply.remove_headers or {}) do
      removed_indexes[#removed_indexes + 1] = type(index) == 'number' and name .. ':' .. index or nil
    end
  end
  return protobuf.encode_message(protobuf.RESULT_FIELDS, {
    action = { task:get_metric_action(email.result_name) }, added_fields = added_fields,
    removed_indexes = removed_indexes, symbol_names = { table.concat(task:get_symbols(email.result_name), ' ') },
  })
end

local function finish_rescore(task)
  local batch = task:cache_get(RESCORE_CACHE_KEY)
  if not batch then
    return
  end
  -- AUTHENTICATION_FIELD needs the email, and is retained. No other task runs before the function is restored.
  local generate_auth_results = auth_results.gen_auth_results
  auth_results.gen_auth_results = function(email, settings)
    email.is_scorable = email.is_scorable and settings.header:lower() == configuration.AUTHENTICATION_FIELD
  end
  local results = {}
  for index, email in ipairs(batch) do
    local is_encoded, result = pcall(encode_result, task, email)
    results[index] = is_encoded and not task:get_settings() and result or ''
  end
  auth_results.gen_auth_results = generate_auth_results
  local reply = protobuf.encode_message({ results = 1 }, { results = results })
  task:append_message(tostring(rspamd_util.encode_base64(reply, 0)), 'mailrewind_results')
end

return {
  start_rescore = start_rescore,
  insert_late_symbols = insert_late_symbols,
  finish_rescore = finish_rescore,
}
